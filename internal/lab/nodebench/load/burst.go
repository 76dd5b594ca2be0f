package load

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"sync"
	"sync/atomic"
	"time"
)

const (
	capacityDuration    = 4 * time.Second
	capacityClientCount = 8
	burstDuration       = 5 * time.Second
	// recoveryLoad is the share of the capacity that is offered for recoveryDuration after the burst.
	recoveryLoad     = 0.4
	recoveryDuration = 10 * time.Second
	joinTimeout      = 2 * time.Second
	// maxNormalJoinTime ends the recovery.
	maxNormalJoinTime = 100 * time.Millisecond
)

// BurstResult describes joins on new connections, each with a full handshake.
type BurstResult struct {
	// CapacityPerSecond is measured in a closed loop, before the burst.
	CapacityPerSecond float64 `json:"capacity_per_second"`
	// OfferedPerSecond and CompletedPerSecond count the joins that started and ended during the burst.
	OfferedPerSecond   float64 `json:"offered_per_second"`
	CompletedPerSecond float64 `json:"completed_per_second"`
	// RecoverySeconds runs from the end of the burst to the arrival of the last slow or failed join.
	RecoverySeconds float64 `json:"recovery_seconds"`
}

// joinOnce gets one segment on a new connection.
func (r *run) joinOnce(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	connected, err := dialServer(ctx, r.spec, r.buffers)
	if err != nil {
		return err
	}
	joining := &client{connection: connected, run: r}
	_, err = joining.fetchSegment(&url.URL{Host: r.spec.Address, Path: fmt.Sprintf(r.spec.PathFormat, FormatStreamName(0))})
	return err
}

func (r *run) measureJoinCapacity(ctx context.Context) float64 {
	var joinCount atomic.Int64
	var clients sync.WaitGroup
	endAt := time.Now().Add(capacityDuration)
	for range capacityClientCount {
		clients.Go(func() {
			for time.Now().Before(endAt) && ctx.Err() == nil {
				if r.joinOnce(ctx) == nil {
					joinCount.Add(1)
				}
			}
		})
	}
	clients.Wait()
	return float64(joinCount.Load()) / capacityDuration.Seconds()
}

// measureBurst offers Spec.BurstFactor times the server's capacity in an open loop.
func (r *run) measureBurst(ctx context.Context, result *BurstResult) error {
	result.CapacityPerSecond = r.measureJoinCapacity(ctx)
	if result.CapacityPerSecond == 0 {
		return errors.Join(errors.New("no join succeeded"), context.Cause(ctx))
	}
	var joins sync.WaitGroup
	defer joins.Wait()
	var mu sync.Mutex // Guards result.
	burstEndAt := time.Now().Add(burstDuration)
	for arrivalAt := time.Now(); arrivalAt.Before(burstEndAt.Add(recoveryDuration)); {
		if err := sleepUntil(ctx, arrivalAt); err != nil {
			return err
		}
		scheduledAt := arrivalAt
		joins.Go(func() {
			isOffered := time.Now().Before(burstEndAt)
			err := r.joinOnce(ctx)
			mu.Lock()
			defer mu.Unlock()
			if isOffered {
				result.OfferedPerSecond += 1 / burstDuration.Seconds()
			}
			if err == nil && time.Now().Before(burstEndAt) {
				result.CompletedPerSecond += 1 / burstDuration.Seconds()
			}
			if err != nil || time.Since(scheduledAt) > maxNormalJoinTime {
				result.RecoverySeconds = max(result.RecoverySeconds, scheduledAt.Sub(burstEndAt).Seconds())
			}
		})
		factor := recoveryLoad
		if arrivalAt.Before(burstEndAt) {
			factor = r.spec.BurstFactor
		}
		arrivalAt = arrivalAt.Add(time.Duration(float64(time.Second) / (factor * result.CapacityPerSecond)))
	}
	return nil
}
