package rtmp

import (
	"errors"
	"fmt"
	"strings"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/message"

	"bitlark.example/bitlark/internal/ingress"
)

const (
	commandChunkStreamID = 3
	// messageStreamID is the result of every createStream.
	messageStreamID = 1
	// outputChunkSize is also that of the encoders that adopt the server's, as ffmpeg does.
	outputChunkSize = 64 << 10
	amfStringMarker = 2
	amfNumberSize   = 9
)

// command is an RTMP command. Only the arguments of publish are decoded, so those of the others may have any AMF type.
type command struct {
	name          string
	transactionID int
	arguments     []byte
}

// parseCommand returns the zero value for another message or a malformed command.
func parseCommand(raw rawMessage) command {
	body := raw.body
	if raw.messageType == message.TypeCommandAMF3 && len(body) > 0 {
		body = body[1:] // AMF0 values follow the format selector.
	} else if raw.messageType != message.TypeCommandAMF0 {
		return command{}
	}
	prefixSize := 3 + int(readUint32(body)>>8&0xFFFF) + amfNumberSize
	if len(body) < prefixSize || body[0] != amfStringMarker {
		return command{}
	}
	values, err := amf0.Unmarshal(body[:prefixSize])
	if err != nil {
		return command{}
	}
	name, _ := values[0].(string)
	transactionID, _ := values[1].(float64)
	return command{name: name, transactionID: int(transactionID), arguments: body[prefixSize:]}
}

// parsePublishName returns the stream key of a publish command, without the query that OBS may append.
func (c command) parsePublishName() (string, error) {
	arguments, err := amf0.Unmarshal(c.arguments)
	if err != nil || len(arguments) < 2 {
		return "", fmt.Errorf("%w: the RTMP publish command has no readable name", ingress.ErrUnauthorized)
	}
	name, _ := arguments[1].(string)
	name, _, _ = strings.Cut(name, "?")
	return name, nil
}

// buildReplies answers a command that precedes publish.
func (c command) buildReplies() []message.Message {
	buildResult := func(arguments ...any) message.Message {
		return &message.CommandAMF0{ChunkStreamID: commandChunkStreamID, Name: "_result", CommandID: c.transactionID, Arguments: arguments}
	}
	switch c.name {
	case "connect":
		return []message.Message{
			&message.SetWindowAckSize{Value: windowBytes}, &message.SetPeerBandwidth{Value: windowBytes, Type: 2}, &message.SetChunkSize{Value: outputChunkSize},
			buildResult(amf0.Object{{Key: "fmsVer", Value: "FMS/3,0,1,123"}, {Key: "capabilities", Value: 31.0}},
				append(describeStatus("status", "NetConnection.Connect.Success", "connected"), amf0.ObjectEntry{Key: "objectEncoding", Value: 0.0})),
		}
	case "createStream":
		return []message.Message{buildResult(nil, float64(messageStreamID))}
	case "FCPublish":
		return []message.Message{&message.CommandAMF0{
			ChunkStreamID: commandChunkStreamID, Name: "onFCPublish", Arguments: []any{nil, describeStatus("status", "NetStream.Publish.Start", "")},
		}}
	case "play":
		return []message.Message{buildStatus("error", "NetStream.Play.Failed", "this server only accepts broadcasts")}
	}
	return nil
}

// buildRejection omits the details of cause, which may name internal addresses.
func buildRejection(cause error) message.Message {
	if errors.Is(cause, ingress.ErrUnauthorized) {
		return buildStatus("error", "NetStream.Publish.BadName", cause.Error())
	} else if errors.Is(cause, ingress.ErrUnavailable) {
		cause = ingress.ErrUnavailable
	}
	return buildStatus("error", "NetStream.Failed", cause.Error())
}

func buildStatus(level, code, description string) message.Message {
	// The library writes this little-endian field in big-endian order.
	return &message.CommandAMF0{
		ChunkStreamID: commandChunkStreamID + 2, MessageStreamID: messageStreamID << 24, Name: "onStatus", Arguments: []any{nil, describeStatus(level, code, description)},
	}
}

func describeStatus(level, code, description string) amf0.Object {
	return amf0.Object{{Key: "level", Value: level}, {Key: "code", Value: code}, {Key: "description", Value: description}}
}
