package api

import "net/http"

// The owner of a stream decides these refusals of an ffmpeg file. Their words are for the broadcaster.

// NewSupersededRunProblem returns the 409 Problem of an ffmpeg file whose run name is below currentName.
func NewSupersededRunProblem(name, currentName uint64) *Problem {
	return NewProblem(http.StatusConflict, ProblemBroadcastReplaced,
		"run name is %d, expected at least %d, which a later ffmpeg has used; restart ffmpeg with a higher run name in its URL", name, currentName)
}

// NewSecondVariantProblem returns the 400 Problem of a file of the run name that belongs to no variant of its broadcast.
func NewSecondVariantProblem(name uint64) *Problem {
	return NewInvalidRequest("run %d has a second variant, expected one playlist without -var_stream_map", name)
}

// NewLateFileProblem returns the 409 Problem of the file index of the run name, which has passed that index.
func NewLateFileProblem(name, index, nextIndex uint64) *Problem {
	return NewProblem(http.StatusConflict, ProblemIndexPassed,
		"file %d of run %d is late, expected at least file %d; each start of ffmpeg needs a higher run name in its URL", index, name, nextIndex)
}

// NewEarlyFileProblem returns the 425 Problem of a file of the run name whose predecessor is not saved. No client gets it.
func NewEarlyFileProblem(name uint64) *Problem {
	return NewProblem(http.StatusTooEarly, ProblemUnavailable, "an earlier file of run %d has not arrived", name)
}
