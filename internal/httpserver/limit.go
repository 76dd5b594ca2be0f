package httpserver

import (
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

// reservedFileDivisor leaves an eighth of the open files to the disk, etcd and other nodes.
const reservedFileDivisor = 8

// connectionLimiter closes the connections above maxCount at once, so that their clients try
// another node. It does not wrap them, which would hide their sockets from sendfile.
type connectionLimiter struct {
	maxCount   int64
	logger     *slog.Logger
	count      atomic.Int64
	warningLog rate.Sometimes
}

func newConnectionLimiter(logger *slog.Logger) (*connectionLimiter, error) {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return nil, fmt.Errorf("read the limit of open files: %w", err)
	}
	fileCount := int64(min(files.Cur, math.MaxInt32))
	return &connectionLimiter{
		maxCount: fileCount - fileCount/reservedFileDivisor, logger: logger, warningLog: rate.Sometimes{Interval: 10 * time.Second},
	}, nil
}

// trackState is the ConnState hook of an http.Server.
func (l *connectionLimiter) trackState(connection net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		if l.count.Add(1) > l.maxCount {
			connection.Close() // The server's first read fails, which leads to StateClosed.
			l.warningLog.Do(func() {
				l.logger.Warn("closing new connections; raise the limit of open files", "max_connections", l.maxCount)
			})
		}
	case http.StateClosed, http.StateHijacked:
		l.count.Add(-1)
	}
}
