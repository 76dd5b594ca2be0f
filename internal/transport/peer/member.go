package peer

import (
	"context"
	"net"

	"bitlark.example/bitlark/internal/cluster"
)

// DialMember is Network.Dial for a member that o.Roster may lack.
func (o Options) DialMember(ctx context.Context, member cluster.Member, protocol string) (net.Conn, error) {
	o.Roster = cluster.NewRoster([]cluster.Member{member})
	return NewNetwork(o).Dial(ctx, member.ID, protocol)
}
