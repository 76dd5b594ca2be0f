# A full external etcd raised no alert, and some log lines were not JSON

**Found by** an independent, model-run test of the operator's procedures.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An external etcd refused all writes, without a warning or an alert | Only metadata nodes had `bitlark_node_etcd_alarms`, and leases were still renewed | Directory nodes have that metric and a warning | `TestFullEtcdIsReportedAndRecovers` |
| A damaged state file was logged as plain text | Its readers use the default logger | A node's logger is also the default one, which covers libraries too | `TestDamagedStateFileIsLoggedAsJSON` |

**Cost.** One status request to etcd every 2 s from each directory node.
