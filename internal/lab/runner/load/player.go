package load

import (
	"context"
	"math/rand/v2"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/delivery/retry"
	"bitlark.example/bitlark/internal/lab/hlsplayer"
)

// player is a client.Viewer or an hlsplayer.Player.
type player interface {
	ReceiveSegment(ctx context.Context) (client.Delivery, error)
	SwitchStream(stream string) error
	Close(ctx context.Context) error
}

func (s *viewerSession) newPlayer() (player, error) {
	w, schedule := s.worker, s.schedule
	options := client.ViewerOptions{
		EntryList: w.entryLists[schedule.Region].drawList(), DirectoryURLs: w.directories.GetURLs(schedule.Region, schedule.Index),
		Stream: w.scenario.Streams[schedule.Stream].Name, Region: w.scenario.Regions[schedule.Region].Name, Transport: s, OnRetry: s.observeRetry,
	}
	if options.EntryList == nil && w.plan.Access.EntersAtServers() && schedule.JoinAt >= 0 {
		w.meter.recordMissingEntryList()
	}
	if !w.plan.Access.IsHLSViewer(schedule.Index) {
		return client.NewViewer(options)
	}
	var serverURLs []string
	if list := options.EntryList; list != nil {
		for _, index := range retry.DrawEntries(list.Servers, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))) {
			serverURLs = append(serverURLs, list.Servers[index].URL)
		}
	}
	return hlsplayer.NewPlayer(hlsplayer.Options{
		EntryURLs: retry.ListCandidates(serverURLs, options.DirectoryURLs), Stream: options.Stream, Region: options.Region, Transport: s, OnRetry: s.observeRetry,
	}), nil
}
