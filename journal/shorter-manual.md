# A package's rules stand in its doc.go, and the manual keeps what users observe

**Problem.** The manual had 366 KB against a target of 200 KB. The design pages and the lab's pages mixed the model with every timeout, and repeated `--help`.

**Rule.** A page has the model, the commands and what a user or an operator can observe. The rules that only a maintainer needs are in the package's `doc.go`, to which the page links.

| Pages | Before, in KB | After |
|---|---|---|
| `docs/lab` | 57 | 26 |
| `docs/design` | 80 | 33 |
| All of `docs` | 366 | 289 |

Most of that text has moved, and is not gone. What was deleted are the tables of flags, the lists of workloads, which each file's `description` repeats, and the finer rows of the source layout.

**The target is missed.** The pages for operators and integrators and the reference have 130 KB, and little of that is repeated: nearly each sentence states a status, a limit or a step.

| Option | Gain | Why not |
|---|---|---|
| Move `docs/lab` beside the lab's code | 26 KB | It changes the count, and no reader has less to read |
| Move the exceptions of the API and the runbooks into packages | Not measured | They are part of the contract, and the release archive has no source |
| Shorten the sentences | Not measured | They are dense already |

**Cost.** The release archive has the pages but no `doc.go`, so its links to those, like its links to the journal, need a checkout.
