# See ../stock_frameworks.py for the arguments and the output.
require "sidekiq"

$stdout.sync = true

class Mail
  include Sidekiq::Worker

  def perform(number)
    $stdout.write "done #{number}\n"
  end
end

if $PROGRAM_NAME == __FILE__
  (0..).each do |number|
    sleep 0.02
    Mail.set(queue: ARGV[0]).perform_async(number)
    puts "added #{number}"
  rescue Redis::CommandError => error
    raise unless error.message.include?("REFUSED")
  end
end
