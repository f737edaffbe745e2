package replication

import (
	"context"
	"fmt"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/log/replication/protocol"
)

func TestOnlyADialThatFailsWithoutATimeoutIsARefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial := func(ctx context.Context, node string) (net.Conn, error) {
			switch node {
			case "dead":
				return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
			case "slow handshake":
				return nil, fmt.Errorf("greet: %w", context.DeadlineExceeded)
			case "slow accept":
				return nil, &net.OpError{Op: "dial", Err: os.ErrDeadlineExceeded}
			}
			<-ctx.Done()
			return nil, ctx.Err()
		}
		nodes := []string{"dead", "slow handshake", "slow accept", "silent"}
		refusals := make(chan string, len(nodes))
		sender := newTransport(t.Context(), Options{NodeID: "member", SuspectTimeout: time.Second, Dial: dial}, nil,
			func(node string) { refusals <- node })
		for _, node := range nodes {
			sender.sendMessages(protocol.Message{Kind: protocol.KindQuery, To: node})
		}
		time.Sleep(time.Minute)
		require.Len(t, refusals, 1)
		require.Equal(t, "dead", <-refusals)
	})
}
