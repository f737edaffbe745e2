package hrana

import (
	"strconv"

	"github.com/mailru/easyjson/jlexer"
)

// Every forwarded request has a Delivery, and encoding/json would take 4% of its time.

// Encode returns d as JSON.
func (d Delivery) Encode() string {
	encoded := appendQuoted(append(make([]byte, 0, 256), `{"Node":`...), d.Node)
	encoded = appendQuoted(append(encoded, `,"URL":`...), d.URL)
	encoded = strconv.AppendUint(append(encoded, `,"Process":`...), d.Process, 10)
	encoded = strconv.AppendUint(append(encoded, `,"Position":`...), d.Position, 10)
	encoded = strconv.AppendUint(append(encoded, `,"Connection":`...), d.Connection, 10)
	encoded = strconv.AppendUint(append(encoded, `,"Client":`...), d.Client, 10)
	encoded = strconv.AppendUint(append(encoded, `,"Sender":`...), d.Sender, 10)
	return string(append(encoded, '}'))
}

// ParseDelivery is the inverse of Encode. It returns the zero Delivery for an invalid text.
func ParseDelivery(text string) (d Delivery) {
	lexer := jlexer.Lexer{Data: []byte(text)}
	for lexer.Delim('{'); !lexer.IsDelim('}'); lexer.WantComma() {
		name := lexer.UnsafeFieldName(false)
		switch lexer.WantColon(); name {
		case "Node":
			d.Node = lexer.UnsafeString()
		case "URL":
			d.URL = lexer.UnsafeString()
		case "Process":
			d.Process = lexer.Uint64()
		case "Position":
			d.Position = lexer.Uint64()
		case "Connection":
			d.Connection = lexer.Uint64()
		case "Client":
			d.Client = lexer.Uint64()
		case "Sender":
			d.Sender = lexer.Uint64()
		default:
			lexer.SkipRecursive()
		}
	}
	if !lexer.Ok() {
		return Delivery{}
	}
	return d
}
