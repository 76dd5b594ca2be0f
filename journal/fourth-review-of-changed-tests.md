# Fourth review of changed tests and checkers

An independent, model-run review of seven changes that nobody but their authors had checked. Each was read beside today's code. No lab run was repeated.

| Change | Verdict | Evidence |
|---|---|---|
| 9356fa65: the lab reads only the buffered bytes of a chunked body | Sound | It changes no limit, and a read still waits for a byte, so a silent server is still noticed. Without it, `TestChunkIsReadBeforeTheDataOfTheNext` fails. That it removes the drops of `pause-30s` and `dense` is still not shown |
| 0c60e9e3: a gap of over 10,000 numbers counts as one skipped segment | Sound, by reading | Only totals use the count, and the clauses use the gap itself. The totals omit segments that are really skipped in the same gap as a jump |
| d69c370b: a direct test replaces the flaky one of the false 429 | Sound | Its expected failure has been a plain assertion since a3510254. The deleted test passes 400 of 400 runs on today's code |
| 0eaaf021: a last part is timed from when the previous segment was whole | Looser, and justified | A whole upload cannot start earlier, and the previous segment has its own limit. The rule applies to every segment, not only at a start. `TestPromisesOfParts` has a case on each side of the limit, and fails without the rule |
| 84a3f864: usage may exceed the received bytes | Looser, and justified, by reading | The lower bound is exact, and so is the upper one without a retry. Each retry allows one body, also after a refusal, which has none |
| 09bf4ab7: `TestWipedFormerHolderDoesNotCloseARangeAfterAnotherRestart` waits 10 s longer | As strict | With the comparison of `holderEpoch` removed from the answer to a tail query, all three cases fail |
| 60beadca: the history decides [each 404](bug-lab-misjudged-offline-answers.md) | Stricter for 404, **looser for 410** | Without `validateOfflineAnswers`, six cases fail. See below |

**Open in the checker.** Before 60beadca, the load generator counted a 410 during a scheduled broadcast as an error, although not as a violation. It now counts a retry.
The history checks a 410 only for an admitted viewer, and no longer for an HLS entry. A scripted 410 for a join, and one for an entry, between two saves of one broadcast gave no violation.
No such answer of the product is known. A check must tell a join from a viewer whose position is in an earlier broadcast, and was not written.
