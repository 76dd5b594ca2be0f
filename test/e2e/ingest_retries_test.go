package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/devcluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// uploadAnswer is the body of an acknowledgement or of a problem.
type uploadAnswer struct {
	Status int
	Number uint64
	Type   api.ProblemType
	Detail string
}

// uploadShortSegment uploads a segment of 0.5 s to the stream "chess". Its body is its path.
func uploadShortSegment(t *testing.T, baseURL, key, broadcastID string, index int) (answer uploadAnswer) {
	t.Helper()
	path := fmt.Sprintf("/v1/streams/chess/broadcasts/%s/segments/%d", broadcastID, index)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, baseURL+path, strings.NewReader(path))
	if err != nil {
		t.Fatal(err)
	}
	request.Header = http.Header{"Authorization": {"Bearer " + key}, api.HeaderDuration: {"0.5"}}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil {
		t.Fatal(err)
	}
	answer.Status = response.StatusCode
	return answer
}

// repeatUpload returns the first answer other than 503.
func repeatUpload(t *testing.T, baseURL, key, broadcastID string, index int) (answer uploadAnswer) {
	t.Helper()
	testwait.WaitUntil(t, time.Minute, func() error {
		if answer = uploadShortSegment(t, baseURL, key, broadcastID, index); answer.Status == http.StatusServiceUnavailable {
			return fmt.Errorf("upload %d of %q = %+v, expected a definite answer", index, broadcastID, answer)
		}
		return nil
	})
	return answer
}

func TestRetryKeepsItsNumberWhileTheRegionsOfBothHoldersAreDown(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 3})
	key := c.CreateKey("chess")
	var last uploadAnswer
	for index := range 3 {
		last = repeatUpload(t, c.DirectoryURLs[0], key, "a", index)
	}
	holders := c.GetStream("chess")
	lostRegions := []string{c.GetNode(holders.Owner).Region, c.GetNode(holders.Backup).Region}
	var survivor devcluster.Node
	var lostIDs []string
	for _, node := range c.ListNodes(cluster.RoleServer, cluster.AllRegions) {
		if slices.Contains(lostRegions, node.Region) {
			c.SignalNode(node.ID, syscall.SIGSTOP) // All stop before any can take over.
			lostIDs = append(lostIDs, node.ID)
		} else {
			survivor = node
		}
	}
	for _, id := range lostIDs {
		c.KillNode(id)
	}

	if actual := repeatUpload(t, survivor.URL, key, "a", 2); actual.Status != http.StatusOK || actual.Number != last.Number {
		t.Fatalf("retry = %+v, expected 200 with number %d", actual, last.Number)
	}
	response, body := fetchURL(t, fmt.Sprintf("%s/v1/streams/chess/segments/%d", survivor.URL, last.Number))
	if response.StatusCode != http.StatusOK || !strings.HasSuffix(body, "/a/segments/2") {
		t.Errorf("fetch of number %d = %d %q, expected the retried upload", last.Number, response.StatusCode, body)
	}
	if actual := repeatUpload(t, survivor.URL, key, "b", 0); actual.Number <= last.Number {
		t.Errorf("first upload of the next broadcast = %+v, expected a number above %d", actual, last.Number)
	}
}

func TestStallOfTheOwnerDoesNotKeepTheStreamBusy(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{})
	key, owner := c.CreateKey("chess"), c.ListNodes(cluster.RoleServer, "region-0")[0]
	repeatUpload(t, owner.URL, key, "a", 0)
	busyTimeEnd := time.After(1100 * time.Millisecond) // Twice the segment duration.
	c.SignalNode(owner.ID, syscall.SIGSTOP)
	time.Sleep(500 * time.Millisecond)
	c.SignalNode(owner.ID, syscall.SIGCONT)
	<-busyTimeEnd
	if actual := uploadShortSegment(t, owner.URL, key, "b", 0); actual.Status != http.StatusCreated {
		t.Errorf("first upload of the next broadcast = %+v, expected 201", actual)
	}
}
