package hlsupload

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
)

// lossHint ends the log messages about lost files. The encoder does not know of the loss.
const lossHint = "; check the encoder's link and the proxy settings (docs/operate/proxies.md)"

// lossDetector reports the files that an encoder has numbered and that no server has saved.
type lossDetector struct {
	service *Service
	stream  string

	// playlistCount is the number of playlists since the latest request with a file.
	playlistCount atomic.Int64
	// newestNumber is that of the window at the latest playlist without a file.
	newestNumber atomic.Uint64
}

func (d *lossDetector) recordFileRequest() { d.playlistCount.Store(0) }

// recordPlaylist reports an encoder of which only playlists arrive. One may overtake its file.
func (d *lossDetector) recordPlaylist(ctx context.Context, lastIndex uint64) {
	playlistCount := d.playlistCount.Add(1)
	if playlistCount < 2 {
		return
	}
	if newestNumber, err := d.service.readNewestNumber(ctx, d.stream); err == nil && d.newestNumber.Swap(newestNumber) == newestNumber && playlistCount > 2 {
		d.service.getOptions().Logger.Warn("HLS ingest receives playlists without their files"+lossHint, "stream", d.stream, "last_index", lastIndex)
	}
}

// reportLoss counts the files between the previous segment of run id and nextIndex. The playlist has listedCount files below nextIndex.
func (d *lossDetector) reportLoss(ctx context.Context, id metadata.RunID, nextIndex, listedCount uint64) {
	fileCount := listedCount
	uploads, _ := d.service.getOptions().Ingest.ListRenditionUploads(ctx, d.stream, "") // The playlist gives an estimate.
	for _, upload := range uploads {
		if upload.Index < nextIndex && strings.HasPrefix(upload.BroadcastID, id.GetBroadcastPrefix()) {
			fileCount = nextIndex - upload.Index - 1
		}
	}
	if fileCount > 0 {
		d.service.getLatestService().lostCount.Add(float64(fileCount))
		d.service.getOptions().Logger.Warn("HLS ingest lost files"+lossHint, "stream", d.stream, "file_count", fileCount, "last_index", nextIndex-1)
	}
}

// readNewestNumber returns 0 for an empty window.
func (s *Service) readNewestNumber(ctx context.Context, stream string) (uint64, error) {
	infos, err := s.getOptions().Ingest.ListRenditionUploads(ctx, stream, "")
	if errors.Is(err, cluster.ErrStreamUnknown) {
		return 0, nil
	} else if err != nil || len(infos) == 0 {
		return 0, err
	}
	return infos[len(infos)-1].Number, nil
}
