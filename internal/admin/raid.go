package admin

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timeouts"
)

// maxRequestBytes limits the body of an admin call.
const maxRequestBytes = 4096

func (s *Service) announceRaid(ctx context.Context, writer http.ResponseWriter, request *http.Request, stream string) error {
	raid, delay, err := parseRaidRequest(http.MaxBytesReader(writer, request.Body, maxRequestBytes))
	if err != nil {
		return err
	}
	target := raid.To
	if target == stream {
		return api.NewInvalidRequest("to is %q, expected another stream than the source", target)
	}
	if err := s.options.Directory.CheckLive(ctx, stream); err != nil {
		return err
	}
	if err := s.options.Directory.CheckLive(ctx, target); err != nil {
		if _, isOffline := errors.AsType[*api.Problem](err); isOffline {
			return api.NewProblem(http.StatusConflict, api.ProblemStreamOffline, "the target %q is offline or unknown", target)
		}
		return err
	}
	if err := s.options.Metadata.StoreRaid(ctx, stream, raid, delay+timeouts.RaidLinger); err != nil {
		return err
	}
	s.options.Logger.Info("raid announced", "stream", stream, "to", target, "delay", delay.String())
	api.WriteDocument(writer, http.StatusAccepted, raid)
	return nil
}

// decodeRequestBody reads one JSON object into parsed. Its error shows expectedForm.
func decodeRequestBody(body io.Reader, parsed any, expectedForm string) error {
	decoder := json.NewDecoder(body)
	decoder.DisallowUnknownFields() // A misspelled delay would send the audience at once.
	err := decoder.Decode(parsed)
	if err == nil && !errors.Is(decoder.Decode(new(any)), io.EOF) {
		err = errors.New("data follows the object")
	}
	if err != nil {
		return api.NewInvalidRequest("the body is not of the form %s: %v", expectedForm, err)
	}
	return nil
}

func parseRaidRequest(body io.Reader) (raid api.Raid, delay time.Duration, err error) {
	var parsed api.RaidRequest
	if err = decodeRequestBody(body, &parsed, `{"to": "name", "delay_seconds": 10}`); err != nil {
		return raid, 0, err
	}
	if raid.To, err = api.ParseStreamName(parsed.To); err != nil {
		return raid, 0, api.NewInvalidRequest("to: %v", err)
	}
	if parsed.DelaySeconds < 0 || parsed.DelaySeconds > api.MaxRaidDelay.Seconds() {
		return raid, 0, api.NewInvalidRequest("delay_seconds is %v, expected 0 to %v", parsed.DelaySeconds, api.MaxRaidDelay.Seconds())
	}
	if parsed.SpreadSeconds < 0 || parsed.SpreadSeconds > api.MaxRaidSpread.Seconds() {
		return raid, 0, api.NewInvalidRequest("spread_seconds is %v, expected 0 to %v", parsed.SpreadSeconds, api.MaxRaidSpread.Seconds())
	}
	delay = time.Duration(parsed.DelaySeconds * float64(time.Second))
	raid.SwitchAt, raid.SpreadSeconds = time.Now().Add(delay).UTC(), parsed.SpreadSeconds
	return raid, delay, nil
}

func (s *Service) cancelRaid(ctx context.Context, writer http.ResponseWriter, _ *http.Request, stream string) error {
	if err := s.options.Metadata.DeleteRaid(ctx, stream); err != nil {
		return err
	}
	s.options.Logger.Info("raid canceled", "stream", stream)
	writer.WriteHeader(http.StatusNoContent)
	return nil
}
