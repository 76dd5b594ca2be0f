# A restore made nodes load the certificate that they had rejected

**Found by** an independent, model-run test of the operator's tools, at 9a9aa73 and 074a7c2. A renewal had left unusable files, which the nodes rejected. After
`bitlark etcd restore`, all of them presented the certificate of another host. With a key that did not match, all of them exited.

**Cause.** A restore makes each node start again within its process. That start read every file again, and had no usable certificate to compare with. The same held
for the cluster secret, the playback secret, the authorities, the admin token and the region map, so a restore could also apply one step of a rotation early.

**Fix.** A process reads these files once (`node.LoadedFiles`), and keeps its reloading certificates across its starts.

**Cost.** None measured. A changed file other than a certificate needs a restart of the process, as the manual says.

**Test.** `TestRestoreMakesNoNodeReadItsFilesAgain`.
