package history

import "time"

// FreshnessBound is the time in which a served viewer must learn of each segment.
const FreshnessBound = 6 * time.Second

// Clause is one checked predicate. Its name starts with the promise that it belongs to.
type Clause string

// The clauses. docs/promises.md defines them.
const (
	ClauseFetchFailed     Clause = "saved/fetch-failed"
	ClauseFetchUnanswered Clause = "saved/fetch-unanswered"
	ClausePartLost        Clause = "saved/part-lost"
	ClausePartWithdrawn   Clause = "saved/part-withdrawn"

	ClausePartConflict    Clause = "one-content/part-conflict"
	ClauseWholeDiffers    Clause = "one-content/whole-differs"
	ClauseContentConflict Clause = "one-content/conflict"
	ClauseWrongDigest     Clause = "one-content/wrong-digest"
	ClauseRetryRenumbered Clause = "one-content/retry-renumbered"

	ClauseNotIncreasing        Clause = "order/not-increasing"
	ClauseWrongGap             Clause = "order/wrong-gap"
	ClauseMissingDiscontinuity Clause = "order/missing-discontinuity"
	ClauseSkipped              Clause = "order/skipped"
	ClauseFalseEnd             Clause = "order/false-end"
	ClausePartOutOfOrder       Clause = "order/part-out-of-order"
	ClausePartSkipped          Clause = "order/part-skipped"

	ClauseLate       Clause = "freshness/late"
	ClauseResumeLate Clause = "freshness/resume-late"
	ClauseStaleJoin  Clause = "freshness/stale-join"

	ClauseMissingRetryHint   Clause = "overload/missing-retry-hint"
	ClauseDropped            Clause = "overload/dropped"
	ClauseDisplacedOutranked Clause = "overload/displaced-outranked"

	ClauseSaveDelayed   Clause = "isolation/save-delayed"
	ClauseUploadDropped Clause = "isolation/upload-dropped"
)

// Violation is the evidence for one failure of a clause.
type Violation struct {
	Clause Clause    `json:"clause"`
	At     time.Time `json:"at"`
	Stream string    `json:"stream,omitzero"`
	Number uint64    `json:"number,omitzero"`
	// ViewerID is 0 if no viewer is involved or the summary kept no witness.
	ViewerID uint64 `json:"viewer_id,omitzero"`
	Detail   string `json:"detail"`
	// Source is the argument of the Checker.ReadSummaryFrom that added the sample, if any.
	Source string `json:"source,omitzero"`
	// Exchanges are the last ones of the viewer, up to the one that showed the violation.
	Exchanges []TracedExchange `json:"exchanges,omitzero"`
}
