# The metadata client, divided by subject

**Problem.** `metadata.Client` had 144 methods over one set of fields, and the recovery was spread over its files.

| Option | Result |
|---|---|
| `recovery` imports `metadata` | A removal, the access policy and each failed commit ask the recovery, so the imports form a cycle |
| A package for each subject | Records, keys and commands share transactions, so most of their helpers would be exported |
| **`store` for the connection, `recovery` above it, and one type for each subject above both** | Chosen. The recovery knows no subject, and reaches them through its `Node` interface |

The format of a backup and the merge of keys and records stay with their subjects. No behavior changed. The recovery's tests need whole clients, so they stay in `metadata`.

**Mistake.** The test that every etcd key obeys the rule for late writes reads the source, and failed until it read all three packages.

The wait for an access lease polled every 50 ms. It now has a signal for each stream: a lease that arrives after 7 ms releases its response after 7 ms instead of 50 (virtual time).
