package main

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestSignalEndsAWriteOnlyIfItStaysBlocked(t *testing.T) {
	for readDelay, expected := range map[time.Duration]error{finalWriteTimeout / 2: nil, time.Hour: context.Canceled} {
		synctest.Test(t, func(t *testing.T) {
			reader, writer := io.Pipe()
			defer reader.Close()
			defer time.AfterFunc(readDelay, func() { _, _ = io.Copy(io.Discard, reader) }).Stop()
			ctx, cancel := context.WithCancel(t.Context())
			cancel()
			if err := writeSegment(ctx, writer, []byte("body")); !errors.Is(err, expected) {
				t.Errorf("with a reader that starts after %v, writeSegment = %v, expected %v", readDelay, err, expected)
			}
		})
	}
}
