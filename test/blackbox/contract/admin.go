package contract

import (
	"net/http"
	"strings"

	"bitlark.example/bitlark/test/blackbox/deployment"
)

func probeAdmin(p *probe) {
	p.expectStatus("/healthz", p.sendGet("/healthz"), 200, "")
	p.expectNumber("first upload", p.uploadSegment("a", 0, "zero"), 201, 1)
	metrics := p.expectStatus("/metrics", p.sendGet("/metrics"), 200, "")
	p.checkCondition(!strings.Contains(metrics.body, p.key) && !strings.Contains(metrics.body, p.stream), "/metrics contains a stream's key or name")
	if p.node.Role != deployment.RoleDirectory {
		return
	}
	for _, route := range [][2]string{
		{http.MethodPost, "/v1/admin/streams/" + p.stream + "/key"}, {http.MethodGet, "/v1/admin/streams/" + p.stream},
		{http.MethodGet, "/v1/admin/status"}, {http.MethodGet, "/v1/admin/servers/unknown"},
		{http.MethodPost, "/v1/admin/servers/unknown/drain"}, {http.MethodDelete, "/v1/admin/nodes/unknown"},
	} {
		for _, credentials := range []string{"", "Bearer ", "Bearer " + p.key, "Bearer " + p.cluster.AdminToken + "x"} {
			p.expectStatus(route[1]+" with wrong credentials", p.sendRequest(route[0], route[1], "", "Authorization", credentials), 401, "unauthorized")
		}
	}
	p.expectNumber("upload after rejected admin requests", p.uploadSegment("a", 1, "one"), 201, 2)
	sendAsAdmin := func(method, path string) reply {
		return p.sendRequest(method, path, "", "Authorization", "Bearer "+p.cluster.AdminToken)
	}
	p.expectStatus("key of a malformed stream", sendAsAdmin(http.MethodPost, "/v1/admin/streams/a.b/key"), 400, "invalid-request")
	p.expectStatus("drain of an unknown server", sendAsAdmin(http.MethodPost, "/v1/admin/servers/unknown/drain"), 404, "not-found")
	status := p.expectStatus("stream status", sendAsAdmin(http.MethodGet, "/v1/admin/streams/"+p.stream), 200, "")
	for _, field := range []string{`"epoch":`, `"owner":`, `"backup":`, `"replicas":[`} {
		p.checkCondition(strings.Contains(status.body, field), "stream status %q lacks %s", status.body, field)
	}
}
