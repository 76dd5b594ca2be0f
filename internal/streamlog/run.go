package streamlog

import (
	"context"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

// EndRun ends the broadcast of an ffmpeg run whose last file has lastIndex. Its error is an *api.Problem.
func (s *Service) EndRun(ctx context.Context, stream, key string, run ownership.RunFile, lastIndex uint64) error {
	request, err := newSubmitRequest(stream, key, run.GetBroadcastPrefix())
	if err != nil {
		return err
	}
	request.End, request.Index, request.Run = true, lastIndex, encodeRunFile(run)
	_, err = s.submitRequest(ctx, request, false)
	return err
}

func encodeRunFile(run ownership.RunFile) *logpb.RunFile {
	if run.Name == 0 {
		return nil
	}
	return &logpb.RunFile{
		KeyHash: run.KeyHash, Name: run.Name, VariantHash: run.VariantHash,
		AwaitsPredecessor: run.AwaitsPredecessor, FollowsInterruption: run.FollowsInterruption, Discontinuity: run.Discontinuity,
	}
}

func decodeRunFile(run *logpb.RunFile) ownership.RunFile {
	return ownership.RunFile{
		RunID:             metadata.RunID{KeyHash: run.GetKeyHash(), Name: run.GetName(), VariantHash: run.GetVariantHash()},
		AwaitsPredecessor: run.GetAwaitsPredecessor(), FollowsInterruption: run.GetFollowsInterruption(), Discontinuity: run.GetDiscontinuity(),
	}
}
