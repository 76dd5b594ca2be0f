# The entry list of a full fleet shrinks to one server

**Found by** an independent, model-run test. **Fixed.** A report without free capacity stood both for a full server and for one that viewers cannot reach, and the list left both out.
Reports now say which, and a directory node lists its region's full servers with the least weight. `TestFullServersStayInTheEntryList` shows it.
