package main

import (
	"fmt"
	"os"
	"time"

	"bitlark.example/bitlark/internal/lab/history"
	"bitlark.example/bitlark/internal/lab/runner/result"
)

type checkCommand struct {
	Histories []string `arg:"" type:"existingfile" help:"History log of each worker, as saved by run --record-history."`
	Report    string   `type:"existingfile" placeholder:"FILE" help:"Report of the run, for its fault intervals and clock error. Without it, no fault excuses anything."`
}

func (c *checkCommand) Run() error {
	details := result.Details{MeasuredFrom: time.Unix(0, 0)}
	if c.Report != "" {
		outcome, err := result.ReadOutcome(c.Report)
		if err != nil {
			return err
		}
		details = outcome.Details
	}
	checker := history.NewChecker()
	for _, path := range c.Histories {
		if err := replayHistory(checker, path); err != nil {
			return fmt.Errorf("history %s: %w", path, err)
		}
	}
	verdict := checker.CheckPromises(history.CheckOptions{
		Faults: details.FaultIntervals, ClockError: time.Duration(float64(details.ClockError) * float64(time.Millisecond)),
	})
	fmt.Printf("%d violations in %d deliveries, %d acknowledgements and %d fetches\n%s", verdict.ViolationCount,
		verdict.DeliveryCount, verdict.AcknowledgementCount, verdict.FetchCount, result.FormatViolations(verdict, details.MeasuredFrom))
	if verdict.ViolationCount > 0 {
		return fmt.Errorf("%d violations of the promises", verdict.ViolationCount)
	}
	return nil
}

func replayHistory(checker *history.Checker, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return checker.ReplayLog(file)
}
