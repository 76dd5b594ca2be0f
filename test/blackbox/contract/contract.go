// Package contract sends fixed sequences of valid and invalid requests, and compares the responses with docs/reference/api.md.
package contract

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"bitlark.example/bitlark/test/blackbox/deployment"
)

// probe is a sequence of requests to one node, on a stream of its own.
type probe struct {
	ctx         context.Context
	cluster     *deployment.Cluster
	node        deployment.Node
	stream, key string
	failures    []error
	// expectationCount counts the comparisons made.
	expectationCount int
}

type reply struct {
	status int // 0 if the request failed; body then holds the error.
	header http.Header
	body   string
}

// CheckContract runs every probe against each directory and server of the first region. It returns
// the number of comparisons, and the failed ones.
func CheckContract(ctx context.Context, cluster *deployment.Cluster) (int, error) {
	probeFunctions := []func(*probe){
		probeMalformedUploads, probeTruncatedUploads, probeUploadStatuses, probeRateLimit, probeKeyRotation,
		probeAdmin, probeMalformedPlayback, probeLive, probeDeadlineHeaders, probeSwitch, probeFFmpegIngest,
	}
	region := cluster.ListNodes(deployment.RoleDirectory)[0].Region
	nodes := cluster.FilterNodes(func(node deployment.Node) bool { return node.Region == region && node.Role != deployment.RoleMetadata })
	var probes []*probe
	var group sync.WaitGroup
	for _, node := range nodes {
		for _, runProbe := range probeFunctions {
			p := &probe{ctx: ctx, cluster: cluster, node: node, stream: fmt.Sprintf("probe-%d-%d", time.Now().Unix(), len(probes))}
			probes = append(probes, p)
			group.Go(func() {
				if p.key = p.rotateKey(p.stream); p.key != "" {
					runProbe(p)
				}
			})
		}
	}
	group.Wait()
	var failures []error
	expectationCount := 0
	for _, p := range probes {
		failures, expectationCount = append(failures, p.failures...), expectationCount+p.expectationCount
	}
	return expectationCount, errors.Join(failures...)
}

func (p *probe) checkCondition(isSatisfied bool, format string, arguments ...any) {
	p.expectationCount++
	if !isSatisfied {
		p.failures = append(p.failures, fmt.Errorf("%s: %s", p.node.ID, fmt.Sprintf(format, arguments...)))
	}
}

func (p *probe) rotateKey(stream string) string {
	key, err := p.cluster.RotateKey(p.ctx, stream)
	p.checkCondition(err == nil, "create the key of %s: %v", stream, err)
	return key
}

// sendRequest follows redirects of playback requests within the cluster. target is a path or an absolute
// URL, and headers alternates names and values.
func (p *probe) sendRequest(method, target, body string, headers ...string) reply {
	if strings.HasPrefix(target, "/") {
		target = p.node.URL + target
	}
	request, err := http.NewRequestWithContext(p.ctx, method, target, bytes.NewReader([]byte(body)))
	if err != nil || p.cluster.FindNodeID(target) == "" {
		return reply{body: fmt.Sprintf("URL %q is not in the cluster: %v", target, err)}
	}
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	client := &http.Client{Timeout: 15 * time.Second, CheckRedirect: func(next *http.Request, via []*http.Request) error {
		if method == http.MethodPut || len(via) > 10 || p.cluster.FindNodeID(next.URL.String()) == "" {
			return http.ErrUseLastResponse
		}
		return nil
	}}
	response, err := client.Do(request)
	if err != nil {
		return reply{body: err.Error()}
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return reply{body: err.Error()}
	}
	return reply{response.StatusCode, response.Header, string(content)}
}

// expectStatus compares the status and, for an error, the problem type after "urn:bitlark:".
func (p *probe) expectStatus(description string, actual reply, status int, problem string) reply {
	isExpected := actual.status == status
	if status >= http.StatusBadRequest {
		isExpected = isExpected && actual.header.Get("Content-Type") == "application/problem+json" &&
			strings.Contains(actual.body, `"urn:bitlark:`+problem+`"`)
	}
	p.checkCondition(isExpected, "%s: status %d, body %.200q; expected %d %s", description, actual.status, actual.body, status, problem)
	return actual
}

// expectPlayback also requires the CORS header.
func (p *probe) expectPlayback(description string, actual reply, status int, problem string) reply {
	p.expectHeader(description, actual, "Access-Control-Allow-Origin", "*")
	return p.expectStatus(description, actual, status, problem)
}

func (p *probe) expectHeader(description string, actual reply, name, expected string) {
	p.checkCondition(actual.header.Get(name) == expected, "%s: %s is %q, expected %q", description, name, actual.header.Get(name), expected)
}

func (p *probe) buildPath(suffix string) string { return "/v1/streams/" + p.stream + suffix }

// uploadSegment declares a low bitrate, so that the probes' viewers fit on small servers.
func (p *probe) uploadSegment(broadcast string, index int, body string, headers ...string) reply {
	return p.sendRequest(http.MethodPut, p.buildPath("/broadcasts/"+broadcast+"/segments/"+strconv.Itoa(index)), body,
		append([]string{"Authorization", "Bearer " + p.key, "Bitlark-Bitrate", "80000"}, headers...)...)
}

func (p *probe) endBroadcast(broadcast, key string) reply {
	return p.sendRequest(http.MethodDelete, p.buildPath("/broadcasts/"+broadcast), "", "Authorization", "Bearer "+key)
}

func (p *probe) sendGet(target string) reply { return p.sendRequest(http.MethodGet, target, "") }

func (r reply) getLink() string {
	return strings.TrimPrefix(strings.TrimSuffix(r.header.Get("Link"), `>; rel="next"`), "<")
}
