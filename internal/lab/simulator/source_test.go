package simulator

import "testing"

func TestGatewayInSourceCycleDependsOnFailedServer(t *testing.T) {
	own, copied := &region{servers: make([]*server, 3)}, &stream{}
	for index := range own.servers {
		added := &server{node: node{region: own}}
		added.replicas = map[int]*replica{copied.index: {server: added, stream: copied}}
		own.servers[index] = added
	}
	gateway, parent, failed := own.servers[0].replicas[copied.index], own.servers[1].replicas[copied.index], own.servers[2]
	if gateway.source = parent.server; gateway.dependsOn(failed) {
		t.Error("dependsOn is true for a chain that ends at another server, expected false")
	}
	if parent.source = gateway.server; !gateway.dependsOn(failed) {
		t.Error("dependsOn is false after the gateway's source has subscribed to it, expected true")
	}
}
