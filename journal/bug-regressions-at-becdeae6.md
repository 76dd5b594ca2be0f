# Regressions at becdeae6 (open)

**Found by** three independent, model-run tests of the latest fixes, on real processes. None has a test yet. "Tried" means in a scratch build.

| Commit | How it shows | Cause | Proposed fix |
|---|---|---|---|
