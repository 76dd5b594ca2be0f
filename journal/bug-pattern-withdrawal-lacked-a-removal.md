# The withdrawal of a lost server's pattern lacked its first step

**Found by** an independent, model-run test of the operator's tools. The manual said to start a directory node with the lost node's `id`. If that was a server, the directory node never registered, because the server might only be cut off.

**Fix.** The procedure begins with `bitlark remove`. The code is unchanged, so there is no new test.

On real processes, the corrected procedure withdrew the pattern of a lost server, and of a lost directory node. In the latter run, the first removal alone left the stream private.
