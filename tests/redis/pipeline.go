// Sends the commands on standard input as one go-redis pipeline, and prints the replies. Both are JSON.
//
// Debian has go-redis 5. Unlike go-redis 9, it resends no pipeline after a read timeout, and reports that timeout instead.
package main

import (
	"encoding/json"
	"log"
	"os"

	redis "gopkg.in/redis.v5"
)

func main() {
	var commands [][]interface{}
	if err := json.NewDecoder(os.Stdin).Decode(&commands); err != nil {
		log.Fatal(err)
	}
	pipeline := redis.NewClient(&redis.Options{Addr: os.Args[1], MaxRetries: 3}).Pipeline()
	results := make([]*redis.Cmd, len(commands))
	for index, arguments := range commands {
		results[index] = redis.NewCmd(arguments...)
		if err := pipeline.Process(results[index]); err != nil {
			log.Fatal(err)
		}
	}
	// Each result has its own error.
	_, _ = pipeline.Exec()
	replies := make([]interface{}, len(results))
	for index, result := range results {
		replies[index] = result.Val()
		if err := result.Err(); err != nil && err != redis.Nil {
			replies[index] = "-" + err.Error()
		}
	}
	if err := json.NewEncoder(os.Stdout).Encode(replies); err != nil {
		log.Fatal(err)
	}
}
