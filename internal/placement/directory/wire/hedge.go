package wire

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement/directory/directorypb"
)

// CallHedged returns the first successful response of directories, and the node that gave it. It
// calls them in order: the next one when a call fails or hedgeDelay has passed.
func CallHedged[Response any](ctx context.Context, pool *Pool, directories []cluster.Member, hedgeDelay time.Duration,
	call func(context.Context, directorypb.DirectoryClient) (*Response, error),
) (*Response, cluster.NodeID, error) {
	type outcome struct {
		response  *Response
		directory cluster.NodeID
		err       error
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome, len(directories))
	lastError := errors.New("the cluster has none")
	for startedCount, failedCount := 0, 0; failedCount < len(directories); {
		var hedge <-chan time.Time
		if startedCount < len(directories) {
			directory := directories[startedCount]
			startedCount++
			hedge = time.After(hedgeDelay)
			calls.Go(func() {
				result := outcome{directory: directory.ID}
				var client directorypb.DirectoryClient
				if client, result.err = pool.GetClient(directory); result.err == nil {
					result.response, result.err = call(ctx, client)
				}
				outcomes <- result
			})
		}
		select {
		case <-hedge:
		case result := <-outcomes:
			if result.err == nil {
				return result.response, result.directory, nil
			}
			failedCount++
			lastError = result.err
		}
	}
	return nil, "", fmt.Errorf("no directory node answered: %w", lastError)
}
