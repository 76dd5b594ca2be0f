package node

import (
	"path/filepath"
	"time"
)

const (
	// outageFileName tells a restarted server for how long viewers may have been unable to renew their tokens there.
	outageFileName = "outage-start.json"
	// outageResolution is the interval between two writes of that file.
	outageResolution = 5 * time.Second
	// restartReserveFileName tells a restarted server the bit/s of the viewers that it had.
	restartReserveFileName = "restart-reserve.json"
)

// keepOutageStart makes the server accept only those expired tokens that were valid when it stopped.
func (s *server) keepOutageStart(dataDirectory string) error {
	path := filepath.Join(dataDirectory, outageFileName)
	stored, err := readState[time.Time](path)
	if err != nil {
		return err
	}
	s.signer.LimitStartOutage(stored)
	getStart := func() time.Time { return s.signer.GetOutageStart(time.Now()).Truncate(outageResolution).UTC() }
	s.addServices(newStateFile(path, getStart, s.Logger).saveChanges)
	return nil
}

// keepRestartReserve makes the server reserve capacity for the viewers that it had when it stopped.
func (s *server) keepRestartReserve(dataDirectory string) error {
	path := filepath.Join(dataDirectory, restartReserveFileName)
	reserveBps, err := readState[int64](path)
	if err != nil {
		return err
	}
	if reserveBps > 0 {
		s.delivery.SetRestartReserveBps(reserveBps)
	}
	s.expectsResumes = reserveBps > 0 && s.publicTLS != nil
	s.addServices(newStateFile(path, s.delivery.GetRestartReserveBps, s.Logger).saveChanges)
	return nil
}
