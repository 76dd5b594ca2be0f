package delivery

import (
	"net/http"
	"net/url"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
)

// advanceToken returns link with the token that a server whose clock is ahead by offset would have issued.
func (f *fixture) advanceToken(link string, offset time.Duration) string {
	f.t.Helper()
	parsed, err := url.Parse(link)
	if err != nil {
		f.t.Fatal(err)
	}
	query, signer := parsed.Query(), f.servers["a"].options.Signer
	claims, err := signer.VerifyToken(query.Get(api.QueryToken), time.Now())
	if err != nil {
		f.t.Fatal(err)
	}
	claims.ExpiresAt = claims.ExpiresAt.Add(offset)
	query.Set(api.QueryToken, signer.SignToken(claims))
	parsed.RawQuery = query.Encode()
	return parsed.String()
}

func TestMachineThatResumesWithUnchangedClocksGivesAResumeNoOutdatedAnswer(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.saveWithoutServer(f.servers["c"], 5) // The machine is paused for 20 s.
		link := f.joinViewers("a", 1)[0]
		f.saveWithoutServer(f.servers["c"], 5)
		time.Sleep(time.Millisecond)
		f.expectStatus(replaceServer(f.advanceToken(link, 10*time.Second), "c"), http.StatusServiceUnavailable)
	})
}

func TestServerWhoseClockIsBehindServesAResumeAtOnce(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := f.joinViewers("a", 1)[0]
		f.saveSegment(testStream, testBitrateBps)
		time.Sleep(time.Millisecond)
		if elapsed := f.expectSegment(replaceServer(f.advanceToken(link, 7*time.Minute), "c"), 2, "").elapsed; elapsed > 10*time.Millisecond {
			t.Errorf("the resume took %v, expected at most 10ms", elapsed)
		}
	})
}
