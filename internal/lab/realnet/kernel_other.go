//go:build !linux

package realnet

import (
	"errors"
	"os"
	"time"
)

func createNamespace() (*os.File, error)            { return nil, errors.ErrUnsupported }
func runInNamespace(*os.File, func() error) error   { return errors.ErrUnsupported }
func openTunnelQueue(*os.File, string) (int, error) { return 0, errors.ErrUnsupported }
func sleepPrecisely(time.Duration)                  {}
func runWithHighPriority(action func())             { action() }
