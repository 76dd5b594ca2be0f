// Command releasedclient publishes a stream and watches it until it is killed. A test builds it
// against the released Go client. It prints each acknowledgement and delivery as JSON.
//
//	releasedclient STREAM KEY VIEWER_COUNT URL...
package main

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"log"
	"net/http"
	"os"
	"strconv"
	"time"

	"bitlark.example/bitlark/client"
)

const segmentDuration = 500 * time.Millisecond

func requireResult[Result any](result Result, err error) Result {
	if err != nil {
		log.Fatal(err)
	}
	return result
}

// printEvent takes viewerIndex -1 for an acknowledgement.
func printEvent(viewerIndex int, delivery client.Delivery) {
	delivery.Body = nil
	line := requireResult(json.Marshal(map[string]any{"ViewerIndex": viewerIndex, "Delivery": delivery}))
	requireResult(os.Stdout.Write(append(line, '\n')))
}

func main() {
	ctx := context.Background()
	stream, key, viewerCount, urls := os.Args[1], os.Args[2], requireResult(strconv.Atoi(os.Args[3])), os.Args[4:]
	publisher := requireResult(client.NewPublisher(client.PublisherOptions{URLs: urls, Stream: stream, Key: key, BitrateBps: 1e6}))
	publishSegment := func() {
		body := make([]byte, 2000)
		requireResult(rand.Read(body))
		number := requireResult(publisher.PublishSegment(ctx, client.Segment{Body: body, Duration: segmentDuration}))
		printEvent(-1, client.Delivery{Number: number, Digest: sha256.Sum256(body)})
	}
	publishSegment()
	for index := range viewerCount {
		viewer := requireResult(client.NewViewer(client.ViewerOptions{DirectoryURLs: urls, Stream: stream, Transport: &http.Transport{}}))
		go func() {
			for {
				printEvent(index, requireResult(viewer.ReceiveSegment(ctx)))
			}
		}()
	}
	for range time.Tick(segmentDuration) {
		publishSegment()
	}
}
